# Compiles through ccache, so that a return to an earlier state of the sources compiles nothing.
find_program(CCACHE_EXECUTABLE ccache)
if(CCACHE_EXECUTABLE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  # Precompiled headers are cacheable only with this sloppiness, and without their timestamps.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros
      ${CCACHE_EXECUTABLE})
  add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
endif()
