// A start of a program must not drop the pages that its other processes use.
#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <sys/wait.h>

#include <fstream>

#include "fuse/mounted_session.h"

namespace rollfs {
namespace {

std::string read_local_file(const char* path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

class ProgramPagesTest : public MountedSession {
 protected:
  // Returns the number of READ requests of one run.
  uint64_t count_reads(const std::string& program, const std::string& library = "") {
    const uint64_t read_count = get_request_count(FUSE_READ);
    const std::string variable = "LD_PRELOAD=" + library;
    const std::array<const char*, 2> environment{variable.c_str(), nullptr};
    const pid_t child = ::fork();
    if (child == 0) {
      ::_exit(::execle(program.c_str(), "true", nullptr, environment.data()));
    }
    int status = -1;
    EXPECT_EQ(::waitpid(child, &status, 0), child);
    EXPECT_EQ(status, 0);
    return get_request_count(FUSE_READ) - read_count;
  }

  void load_pages(const std::string& name) const {
    const FileDescriptor file = open_file(name, O_RDONLY);
    const auto size = static_cast<size_t>(get_status(file).st_size);
    const PrivateMapping mapping(file, size);
    for (size_t offset = 0; offset < size; offset += ::getpagesize()) {
      std::ignore = mapping.read_byte(offset);
    }
  }
};

TEST_F(ProgramPagesTest, ExecutionUsesTheCachedPages) {
  create_remotely("true", read_local_file("/bin/true"), S_IFREG | 0755);
  load_pages("true");
  EXPECT_EQ(count_reads(get_path("true")), 0);
}

TEST_F(ProgramPagesTest, OnlyTheLoaderUsesTheCachedPagesOfALibrary) {
  link_map* library = nullptr;
  ASSERT_EQ(::dlinfo(::dlopen(LIBM_SO, RTLD_LAZY), RTLD_DI_LINKMAP, static_cast<void*>(&library)),
            0);
  create_remotely("plugin.so", read_local_file(library->l_name));
  load_pages("plugin.so");
  const uint64_t open_count = get_request_count(FUSE_OPEN);
  EXPECT_EQ(count_reads("/bin/true", get_path("plugin.so")), 0);
  EXPECT_GT(get_request_count(FUSE_OPEN), open_count);
  call_on_loop([&] { filesystem_.get_file("plugin.so").data[0] = 'n'; });
  EXPECT_EQ(read_text(open_file("plugin.so", O_RDONLY), 1), "n");
}

}  // namespace
}  // namespace rollfs
