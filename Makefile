# Every target installs its missing Debian packages, as root or through sudo.
#
#   make run       start a cluster, show a sample completion, serve until Ctrl-C
#   make test      lint, test-unit, test-cluster, test-sanitizers and fuzz
#   make build     build/moeserve
#   make package   a .deb and a relocatable .tar.gz in build/dist/
#   make lint      check formatting, clang-tidy, flake8, mypy and shellcheck
#   make format    reformat the C++ sources
#   make fuzz      run each fuzzer for FUZZ_SECONDS

JOBS ?= $(shell tools/count_jobs.sh)
JOBS := $(JOBS)
# Each test worker runs a cluster of several processes.
TEST_JOBS ?= $(shell echo $$((($(JOBS) + 3) / 4)))
# Each build ends with a few slow files, so large machines overlap the builds.
BUILD_PHASE_FLAGS := $(shell [ $(JOBS) -lt 16 ] || \
  echo --jobs 5 JOBS=$$(($(JOBS) / 3)))
FUZZ_SECONDS ?= 3
DATA_DIRECTORY ?= data
UP_FLAGS ?=
PYTEST_FLAGS ?=

PYTHON := /usr/bin/python3
PYTEST := $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) $(PYTEST_FLAGS)
CTEST := ctest --parallel $(JOBS) --output-on-failure --timeout 900
NINJA := ninja -j $(JOBS)
INSTALL := tools/install_packages.sh

CXX_FILES = $(shell find src -name '*.cc' -o -name '*.h')
TYPED_PYTHON_FILES = $(shell find deploy tools examples -name '*.py')
FUZZERS = $(basename $(notdir $(wildcard src/*/*_fuzz.cc)))

# This build type has no -DNDEBUG, so assertions are checked. A unity build
# parses the libraries' headers once per module, not once per file; it requires
# the file-local names of a module to be distinct.
SANITIZER_FLAGS := -DCMAKE_BUILD_TYPE=Sanitizer \
  -DCMAKE_CXX_FLAGS_SANITIZER='-O1 -g1' \
  -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=0
CMAKE_FLAGS_build/asan := $(SANITIZER_FLAGS) \
  -DMOESERVE_SANITIZER=address,undefined
CMAKE_FLAGS_build/tsan := $(SANITIZER_FLAGS) -DMOESERVE_SANITIZER=thread \
  -DMOESERVE_BUILD_TESTS=OFF -DCMAKE_CXX_FLAGS=-Wno-tsan
CMAKE_FLAGS_build/fuzz := $(CMAKE_FLAGS_build/asan) \
  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DMOESERVE_BUILD_FUZZERS=ON -DMOESERVE_BUILD_TESTS=OFF

.PHONY: build run package test test-unit test-cluster test-sanitizers fuzz \
  lint format clean build-tests build-asan build-tsan build-fuzz \
  generated-headers

build: build/build.ninja packages-build
	$(NINJA) -C build moeserve

run: packages-run build
	exec build/moeserve up --data-dir $(DATA_DIRECTORY) --demo $(UP_FLAGS)

package: packages-package build
	rm -rf build/dist
	cpack --config build/CPackConfig.cmake
	rm -r build/dist/_CPack_Packages

test: packages-build packages-run packages-test packages-lint packages-fuzz
	$(MAKE) $(BUILD_PHASE_FLAGS) lint build-tests build-asan build-tsan build-fuzz
	$(MAKE) test-unit test-cluster test-sanitizers fuzz

test-unit: packages-run build-tests
	$(CTEST) --test-dir build

test-cluster: packages-run packages-test package tests/node/node_modules
	$(PYTEST)

# ThreadSanitizer cannot map its shadow memory under the address randomization
# of recent kernels.
test-sanitizers: packages-run packages-test build-asan build-tsan \
  tests/node/node_modules
	$(CTEST) --test-dir build/asan
	MOESERVE_BINARY=build/asan/moeserve $(PYTEST) -m sanitizer
	MOESERVE_BINARY=build/tsan/moeserve \
	  setarch --addr-no-randomize $(PYTEST) -m sanitizer

fuzz: build-fuzz
	setarch --addr-no-randomize tools/run_fuzzers.sh build/fuzz $(FUZZ_SECONDS)

# clang-tidy checks the unity build, for the same saving.
lint: packages-lint packages-test generated-headers
	@clang-format --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy $(TYPED_PYTHON_FILES)
	shellcheck deploy/*.sh tools/*.sh .ci/run
	jq --raw-output '.[].file | select(contains("/generated/") | not)' \
	  build/asan/compile_commands.json | \
	  xargs --delimiter '\n' --max-args 1 --max-procs $(JOBS) \
	  clang-tidy -p build/asan --quiet --extra-arg=-fno-caret-diagnostics

format: packages-lint
	@clang-format -i $(CXX_FILES)

clean:
	rm -rf build

build-tests: build/build.ninja packages-build
	$(NINJA) -C build

generated-headers: build/asan/build.ninja packages-build
	$(NINJA) -C build/asan generated_headers

build-asan: generated-headers
	$(NINJA) -C build/asan

build-tsan: build/tsan/build.ninja packages-build
	$(NINJA) -C build/tsan moeserve

build-fuzz: build/fuzz/build.ninja packages-build
	$(NINJA) -C build/fuzz $(FUZZERS)

build/fuzz/build.ninja: | packages-fuzz

packages-%:
	@$(INSTALL) $*

%/build.ninja: | packages-build
	cmake -S . -B $* -G Ninja $(CMAKE_FLAGS_$*)

tests/node/node_modules: tests/node/package-lock.json | packages-test
	cd tests/node && npm ci --no-audit --no-fund
	touch $@
