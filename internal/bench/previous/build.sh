#!/usr/bin/env bash
# Usage: build.sh REVISION OUTPUT_DIRECTORY
# Builds the working tree's rollcall, REVISION's as rollcall-previous, and a rollcall-bench that has both Go SDKs.
set -euo pipefail
revision=${1:?expected a revision} output_directory=$(realpath -m "${2:?expected an output directory}")
cd "$(git -C "$(dirname "$0")" rev-parse --show-toplevel)"
export CGO_ENABLED=0 GOFLAGS=-trimpath
module=$(go list -m)
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
cp -R go.mod go.sum client cmd internal proto "$tree"
mkdir "$tree/previous"
git archive "$revision" | tar -x -C "$tree/previous"
go build -C "$tree/previous" -ldflags "-X main.version=$revision" -o "$output_directory/rollcall-previous" ./cmd/rollcall

# The earlier code becomes a directory of this module. Its descriptors need other names, or the protobuf registry
# refuses them. "previous" has the length of "rollcall", so the encoded descriptors stay valid.
rm "$tree"/previous/go.{mod,sum}
find "$tree/previous" -name '*.go' -exec sed -i -E "s|([[:space:]]\"$module)/|\\1/previous/|" {} +
sed -i -E '/^[[:space:]]+"\\|^[[:space:]]+"[^g]/ { s|rollcall\.v1|previous.v1|g; s|rollcall/v1/([a-z_]+\.proto)|previous/v1/\1|g }' "$tree"/previous/proto/rollcall/v1/*.pb.go
sed 1,2d internal/bench/previous/sdk.go >"$tree/cmd/rollcall-bench/previous_sdk.go"
go build -C "$tree" -o "$output_directory/" ./cmd/rollcall ./cmd/rollcall-bench
