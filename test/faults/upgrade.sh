# shellcheck shell=bash
# Functions for the CI steps that test the upgrade. Source it in the repository's root.

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
old_binary=$directory/old
# Concurrent steps rebuild the default binary with other options, while this one restarts its replicas.
export LENGTHWISE_BINARY=$directory/new

# build_binaries OLD_COMMIT builds that commit and the working tree. It skips the step if the commit is missing.
build_binaries() {
  if ! git cat-file -e "$1^{commit}" 2>/dev/null; then
    echo "commit $1 is not in this checkout's history"
    exit 77
  fi
  git archive --prefix source/ "$1" | tar -x -C "$directory"
  go build -C "$directory/source" -buildvcs=false -o "$old_binary" ./cmd/lengthwise
  go build -o "$LENGTHWISE_BINARY" ./cmd/lengthwise
}

# test_upgrade FLAG... passes further flags to the fault suite.
test_upgrade() {
  go test -tags faults -count 1 -timeout 25m -v -run TestUpgrade ./test/faults -servers 4 \
    -old-binary "$old_binary" "$@"
}
