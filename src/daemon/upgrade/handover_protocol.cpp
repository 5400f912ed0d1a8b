#include "daemon/upgrade/handover_protocol.h"

#include <fmt/format.h>

#include "node/handover_format.h"

namespace rollfs {

HandoverCommandLine::HandoverCommandLine(const std::string& binary, std::string_view role,
                                         int socket, const std::filesystem::path& mountpoint)
    : arguments{binary, std::string(kHandoverSubcommand), std::string(role), std::to_string(socket),
                mountpoint} {}

std::vector<char*> HandoverCommandLine::list_pointers() {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  return pointers;
}

Result<uint32_t> choose_handover_format(std::span<const uint32_t> offered_formats) {
  std::optional<uint32_t> highest;
  for (const uint32_t format : offered_formats) {
    if (std::ranges::count(kHandoverFormats, format) > 0) {
      highest = std::max(highest.value_or(0), format);
    }
  }
  if (!highest) {
    return make_error(
        EPROTONOSUPPORT, "it supports the handover formats [{}], but rollfs {} supports [{}]",
        fmt::join(offered_formats, ", "), ROLLFS_VERSION, fmt::join(kHandoverFormats, ", "));
  }
  return *highest;
}

Result<uint32_t> read_leading_format(const SavedState& content) {
  return choose_handover_format(std::array{ByteReader(content.bytes).read<Le32>().value()});
}

SavedState encode_refusal(const Error& error) {
  StateWriter writer(kBaseHandoverFormat);
  writer.write(error.to_string());
  return writer.take_state().value();
}

Result<SavedState> receive_content(HandoverChannel& channel, HandoverMessageType type,
                                   Duration timeout) {
  HandoverMessage message = TRY(channel.receive_message(timeout));
  if (message.type == HandoverMessageType::kRefusal) {
    StateReader reader(kBaseHandoverFormat, std::move(message.content));
    return make_error(ECONNREFUSED, "{}", reader.read<std::string>());
  }
  if (message.type != type) {
    return make_error(EBADMSG, "a handover message has type {} instead of {}",
                      static_cast<uint32_t>(message.type), static_cast<uint32_t>(type));
  }
  return std::move(message.content);
}

}  // namespace rollfs
