#!/usr/bin/env bash
# Runs every check of the TypeScript SDK and the pages. It needs Node, Go, Chromium and Firefox.
# ROLLCALL_VECTORS_DIR adds the SFrame test vectors. SCREENSHOT_DIRECTORY saves each view of the pages at two widths.
set -euo pipefail
cd "$(dirname "$0")"

# Fails if an npm script changes the directory that it generates.
check_current() {
	local script=$1 directory=$2 copy status=0
	copy=$(mktemp -d)
	cp -R "$directory/." "$copy"
	npm run --silent "$script" && diff --recursive --brief "$copy" "$directory" || status=1
	rm -rf "$copy"
	((status == 0)) || echo "$directory is out of date: run 'npm run $script' in web and commit the result" >&2
	return "$status"
}

npm ci --ignore-scripts --no-audit --no-fund
check_current generate src/generated
check_current build:pages ../internal/pages/static
npm run lint
npm test
npm run test:node
npm run test:browser
npm run test:pages
