# Entry points. Each target first installs the Debian packages that it lacks.

# Example: make test SANITIZERS=address,undefined
SANITIZERS ?=
# PROFILE=none omits the profile-guided and link-time optimization, and links faster.
PROFILE = $(if $(SANITIZERS),none,use)
JOBS ?= $(shell scripts/count-jobs.sh)
BUILD_DIRECTORY := build/$(if $(SANITIZERS),sanitized,release)
OPTIMIZATION := -O2 -g
CTEST = ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure --no-tests=error

.PHONY: build quick package test-package test test-simulated fuzz profile demo lint format clean configure build-all

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target rollfs

# Builds only TARGETS, with little optimization, and runs the tests whose names match TESTS.
# Example: make quick TARGETS=fs_test TESTS=OrphanTest
TARGETS ?= rollfs
quick: BUILD_DIRECTORY := build/quick
quick: PROFILE := none
quick: OPTIMIZATION := -O1 -gline-tables-only
quick: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target $(TARGETS)
	$(if $(TESTS),$(CTEST) --tests-regex '$(TESTS)')

package: PACKAGE_GROUPS := package
package: build
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target documentation portable_rollfs
	rm -f build/rollfs_*.deb build/rollfs-*.rpm
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B build

test-package: package
	@scripts/check-fuse.sh
	scripts/check-package.sh build/rollfs_*.deb build/rollfs-*.rpm

# The mount namespace of a scenario would pin the mounts of other tests, so the scenarios run last.
test: PACKAGE_GROUPS := test
test: build-all
	@scripts/check-fuse.sh
	$(CTEST) --label-exclude '^scenario$$'
	$(CTEST) --label-regex '^scenario$$' --parallel $$(($(JOBS) * 5 / 4))

# The tests that need neither FUSE nor privileges.
test-simulated: build-all
	$(CTEST) --label-exclude '^(fuse|mount|scenario)$$'

# Example: make fuzz FUZZ_SECONDS=1200 FUZZ_TARGETS="log decoders"
FUZZ_SECONDS ?= 60
fuzz: override SANITIZERS := address,undefined,fuzzer-no-link
fuzz: BUILD_DIRECTORY := build/fuzz
fuzz: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target rollfs_fuzzer
	@scripts/fuzz.sh $(BUILD_DIRECTORY) $(JOBS) $(FUZZ_SECONDS) $(FUZZ_TARGETS)

# Records cmake/*.profdata.xz again. Run it before a release, and after changes of hot code.
profile:
	@scripts/check-fuse.sh
	$(MAKE) build PROFILE=generate BUILD_DIRECTORY=build/instrumented
	$(call record_profile,build/instrumented/rollfs,compile)
	$(MAKE) configure PROFILE=use
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target instrumented_rollfs
	$(call record_profile,$(BUILD_DIRECTORY)/instrumented_rollfs,link)

# Usage: $(call record_profile,INSTRUMENTED_EXECUTABLE,PROFILE_NAME)
define record_profile
rm -rf build/training
scripts/record-profile.sh $1 build/training
llvm-profdata-19 merge --sparse -o cmake/$2.profdata build/training/*.profraw
xz --force cmake/$2.profdata
endef

demo: build
	@scripts/check-fuse.sh
	@scripts/demo.sh $(BUILD_DIRECTORY)/rollfs

# clang-tidy reads the precompiled headers that the build produces.
lint: PACKAGE_GROUPS := lint
lint: build
	cmake --build $(BUILD_DIRECTORY) --target test_headers
	scripts/lint.sh $(BUILD_DIRECTORY) $(JOBS)

format:
	@scripts/install-packages.sh lint
	find src tests -name '*.cpp' -o -name '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build

# An installation can upgrade the system's headers, so it precedes the build.
configure:
	@scripts/install-packages.sh build $(PACKAGE_GROUPS) \
	  $(if $(SANITIZERS)$(filter generate,$(PROFILE)),instrumentation)
	@scripts/remove-stale-headers.sh $(BUILD_DIRECTORY)
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DCMAKE_BUILD_TYPE=RelWithDebInfo -DCMAKE_CXX_FLAGS_RELWITHDEBINFO='$(OPTIMIZATION) -DNDEBUG' \
	  -DROLLFS_SANITIZERS=$(SANITIZERS) -DROLLFS_PROFILE=$(PROFILE)

build-all: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
