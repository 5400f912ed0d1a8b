"""On disk format 1, a program gets no pages of a new file that differs only after its first MiB.

An overwrite on a full volume keeps the blocks. --control leaves free space.
"""

from fault_cluster import exit_with_verdict
from regressions.mapping.restored_time_hides_overwritten_program import main

SOURCE = r"""
#include <unistd.h>
static const struct { char padding[1 << 20], version[5]; } data = {{1}, VERSION};
int main(void) { char byte; while (read(0, &byte, 1) == 1) write(1, data.version, 4); }
"""

if __name__ == "__main__":
    exit_with_verdict(lambda: main(SOURCE))
