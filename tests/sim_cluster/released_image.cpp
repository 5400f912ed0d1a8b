#include "sim_cluster/released_image.h"

#include <cstdlib>
#include <map>

#include "sim/simulator.h"
#include "support/temporary_directory.h"
#include "tools/disk_server/file_image.h"

namespace rollfs {

const Bytes& read_released_image(const std::string& release) {
  static std::map<std::string, Bytes> images;
  Bytes& content = images[release];
  if (content.empty()) {
    const TemporaryDirectory directory;
    const std::string command =
        fmt::format("tar -xJf '{}/volume-{}.tar.xz' --no-same-owner -C '{}'", ROLLFS_DATA_DIRECTORY,
                    release, directory.get_path().string());
    CHECK(std::system(command.c_str()) == 0);
    const std::filesystem::path path = directory.get_path() / "image";
    content.resize(read_file_image_size(path).value());
    const std::unique_ptr<Simulator> simulator = Simulator::create(/*seed=*/1);
    CHECK(open_file_image(path, {.size = content.size()}, simulator->get_random())
              .value()
              ->read(0, content));
  }
  return content;
}

}  // namespace rollfs
