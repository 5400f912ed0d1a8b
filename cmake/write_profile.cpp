// Part of the instrumented executable only. A daemon ends with _exit(), which would lose its
// counts.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

int __llvm_profile_write_file();
[[noreturn]] void __real__exit(int status);

[[noreturn]] void __wrap__exit(int status) {
  __llvm_profile_write_file();
  __real__exit(status);
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming)
