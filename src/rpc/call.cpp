#include "rpc/call.h"

#include "rpc/handshake.h"
#include "rpc/wire_format.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kCloseTimeout = 10s;

Result<> check_payload_size(std::string_view name, const Bytes& payload) {
  if (payload.size() > Transport::kMaxMessageSize) {
    return make_error(EMSGSIZE, "call {} of {} bytes exceeds the limit of {} bytes", name,
                      payload.size(), Transport::kMaxMessageSize);
  }
  return {};
}

Buffer encode_error(const Error& error) {
  return encode_peer_frame(CallResponseHeader{.error_code = static_cast<uint32_t>(error.code)},
                           as_bytes(std::string_view(error.message)));
}

Buffer encode_response(const Result<Bytes>& response) {
  if (!response) {
    return encode_error(response.error());
  }
  const Result<> size_check = check_payload_size("response", *response);
  return size_check ? encode_peer_frame(CallResponseHeader{.error_code = 0}, *response)
                    : encode_error(size_check.error());
}

}  // namespace

Bytes make_inspection_call(ByteSpan request) {
  Bytes payload(kInspectionPrefix.begin(), kInspectionPrefix.end());
  append_bytes(payload, request);
  return payload;
}

Task<Result<Bytes>> perform_call(Environment environment, PeerCredentials credentials,
                                 Address address, Bytes request) {
  CO_TRY(check_payload_size("request", request));
  const std::unique_ptr<Connection> connection =
      CO_TRY(co_await connect_to_peer(environment, credentials, std::move(address)));
  connection->send({encode_peer_frame(RequestType::kCall, request)});

  const Buffer frame = CO_TRY(co_await connection->receive());
  ByteReader reader(frame.get_span());
  const auto header = reader.read<CallResponseHeader>();
  const ByteSpan payload = reader.get_remaining();
  if (reader.has_failed()) {
    co_return make_error(EPROTO, "call response of {} bytes is truncated", frame.size());
  }
  if (header.error_code != 0) {
    co_return make_error(static_cast<int>(header.error_code), "{}", as_text(payload));
  }
  co_return Bytes(payload.begin(), payload.end());
}

Task<> answer_call(EventLoop& loop, std::unique_ptr<Connection> connection,
                   Task<Result<Bytes>> response) {
  connection->send({encode_response(co_await response)});
  // The client closes first, because closing here could truncate a large response.
  std::ignore = co_await run_with_timeout(loop, kCloseTimeout, connection->receive());
}

}  // namespace rollfs
