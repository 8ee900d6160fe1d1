# Every target installs its missing Debian packages, as root or through sudo.
#
#   make run       start a cluster, show a sample completion, serve until Ctrl-C
#   make test      lint, test-unit, test-cluster, test-python-sdk,
#                  test-sanitizers and fuzz
#   make build     build/moeserve
#   make package   a .deb and a relocatable .tar.gz in build/dist/
#   make lint      check formatting, clang-tidy, flake8, mypy and shellcheck
#   make format    reformat the C++ sources
#   make fuzz      run each fuzzer for FUZZ_SECONDS

JOBS ?= $(shell tools/count_jobs.sh)
JOBS := $(JOBS)
# Each test worker runs a cluster of several processes.
TEST_JOBS ?= $(shell echo $$((($(JOBS) + 1) / 3)))
# Each build ends with a few slow files, so large machines overlap the builds.
BUILD_PHASE_FLAGS := $(shell [ $(JOBS) -lt 16 ] || \
  echo --jobs 4 JOBS=$$(($(JOBS) / 3)))
# So do the unit tests, which therefore overlap with the sanitizers' tests.
UNIT_PHASE_FLAGS := $(shell [ $(JOBS) -lt 16 ] || \
  echo --jobs 2 --output-sync JOBS=$$(($(JOBS) / 2)) TEST_JOBS=$(TEST_JOBS))
FUZZ_SECONDS ?= 10
DATA_DIRECTORY ?= data
UP_FLAGS ?=
PYTEST_FLAGS ?=

PYTHON := /usr/bin/python3
# test-python-sdk runs these with another interpreter.
PYTHON_SDK_FILES := tests/api/test_python_sdk.py \
  tests/api/test_python_libraries.py
PYTEST = $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -r fEs \
  $(if $(PYTHON_SDK_TEST),$(addprefix --ignore ,$(PYTHON_SDK_FILES))) \
  $(PYTEST_FLAGS)
CTEST := ctest --parallel $(JOBS) --output-on-failure --timeout 900
NINJA := ninja -j $(JOBS)
# The sanitizers of clang 14 cannot map their shadow memory under the address
# randomization of recent kernels.
NO_ASLR := setarch --addr-no-randomize
INSTALL := tools/install_packages.sh

# The rolling upgrade's test starts on this commit, which is 0.8.0.
PREVIOUS_RELEASE := 163c810c
# A source archive has no history, and Debian has no micromamba. The tests that
# need them are then reported as skipped.
PREVIOUS_BINARY = $(shell git cat-file -e $(PREVIOUS_RELEASE) && \
  echo build/previous/moeserve)
PYTHON_SDK_TEST = $(shell command -v micromamba >/dev/null && \
  echo test-python-sdk)

CXX_FILES = $(shell find src -name '*.cc' -o -name '*.h')
TYPED_PYTHON_FILES = $(shell find deploy tools examples -name '*.py')

# A unity build parses the libraries' headers once per module, not once per
# file; it requires the file-local names of a module to be distinct.
UNITY_FLAGS := -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=0
# This build type has no -DNDEBUG, so assertions are checked.
SANITIZER_FLAGS := -DCMAKE_BUILD_TYPE=Sanitizer \
  -DCMAKE_CXX_FLAGS_SANITIZER='-O1 -g1' \
  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++
CMAKE_FLAGS_build/asan := $(SANITIZER_FLAGS) \
  -DMOESERVE_SANITIZER=address,undefined -DMOESERVE_BUILD_FUZZERS=ON
CMAKE_FLAGS_build/tsan := $(SANITIZER_FLAGS) -DMOESERVE_SANITIZER=thread \
  -DMOESERVE_BUILD_TESTS=OFF

.PHONY: build run package test test-unit test-cluster test-sanitizers fuzz \
  test-python-sdk test-transformers lint format clean \
  build-tests build-asan build-tsan \
  generated-headers

build: build/build.ninja packages-build
	$(NINJA) -C build moeserve

run: packages-run build
	exec build/moeserve up --data-dir $(DATA_DIRECTORY) --demo $(UP_FLAGS)

package: packages-package build
	rm -rf build/dist
	cpack --config build/CPackConfig.cmake
	rm -r build/dist/_CPack_Packages

test: packages-build packages-run packages-test packages-lint packages-sanitizers
	$(MAKE) $(BUILD_PHASE_FLAGS) lint build-tests build-asan build-tsan \
	  $(PREVIOUS_BINARY) $(if $(PYTHON_SDK_TEST),build/python-sdk/installed) \
	  tests/node/node_modules
	$(MAKE) $(UNIT_PHASE_FLAGS) test-unit test-sanitizers
	$(MAKE) test-cluster $(PYTHON_SDK_TEST) fuzz

test-unit: packages-run build-tests
	$(CTEST) --test-dir build

test-cluster: packages-run packages-test package tests/node/node_modules \
  $(PREVIOUS_BINARY)
	$(PYTEST) --record-durations=build/durations.json

test-python-sdk: packages-run build build/python-sdk/installed
	build/python-sdk/bin/python -m pytest --numprocesses $(TEST_JOBS) \
	  --maxprocesses $(words $(PYTHON_SDK_FILES)) $(PYTHON_SDK_FILES)

# Compares imported models with Hugging Face's libraries, and downloads 2.7 GB.
test-transformers: packages-run build build/transformers/bin/python
	build/transformers/bin/python -m pytest -r s tests/serving/test_transformers.py

test-sanitizers: packages-run packages-test build-asan build-tsan \
  tests/node/node_modules
	$(NO_ASLR) $(CTEST) --test-dir build/asan
	MOESERVE_BINARY=build/asan/moeserve $(NO_ASLR) $(PYTEST) -m sanitizer
	MOESERVE_BINARY=build/tsan/moeserve $(NO_ASLR) $(PYTEST) -m sanitizer

fuzz: build-asan
	$(NO_ASLR) tools/run_fuzzers.sh build/asan $(FUZZ_SECONDS) $(JOBS)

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

build/asan/build.ninja build/tsan/build.ninja: Makefile | packages-sanitizers

packages-%:
	@$(INSTALL) $*

%/build.ninja: | packages-build
	cmake --fresh -S . -B $* -G Ninja $(UNITY_FLAGS) $(CMAKE_FLAGS_$*)

build/previous/moeserve: Makefile | packages-build
	rm -rf $(@D) && mkdir -p $(@D)/source
	git archive $(PREVIOUS_RELEASE) | tar --extract --directory $(@D)/source
	cmake -S $(@D)/source -B $(@D) -G Ninja $(UNITY_FLAGS) \
	  -DMOESERVE_BUILD_TESTS=OFF
	$(NINJA) -C $(@D) moeserve

# conda-forge's builds of the client libraries conflict with each other.
build/python-sdk/installed: tests/api/python_sdk_requirements.txt
	rm -rf $(@D)
	micromamba create --yes --quiet --prefix $(CURDIR)/$(@D) \
	  --override-channels --channel conda-forge \
	  python=3.11 pip psutil psycopg2 pytest pytest-xdist
	$(@D)/bin/python -m pip install --quiet --requirement $<
	touch $@

build/transformers/bin/python:
	micromamba create --yes --quiet --prefix $(CURDIR)/build/transformers \
	  --override-channels --channel conda-forge \
	  pytorch-cpu transformers=5 psutil psycopg2 pytest pytest-xdist

tests/node/node_modules: tests/node/package-lock.json | packages-test
	cd tests/node && npm ci --no-audit --no-fund
	touch $@
