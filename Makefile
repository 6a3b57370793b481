# Everything here needs only Go and make, except check-deploy (promtool), livekit-example (Node) and test-race (a C compiler).

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
LDFLAGS := -X main.version=$(VERSION)

# Builds and tests have the same settings, so each package is compiled once. They are in the
# environment because some tests run "go build" themselves.
GO := CGO_ENABLED=0 GOFLAGS='$(strip $(GOFLAGS) -trimpath)' go

# Each tool has its version in its path, so a new version is installed without any clean-up.
TOOLS              := $(CURDIR)/.tools
BUF                := $(TOOLS)/v1.75.0/buf
GOLANGCI_LINT      := $(TOOLS)/v2.15.0/golangci-lint
PROTOC_GEN_GO      := $(TOOLS)/v1.36.12/protoc-gen-go
PROTOC_GEN_CONNECT := $(TOOLS)/v1.21.1/protoc-gen-connect-go
LIVEKIT_SERVER     := $(TOOLS)/v1.13.11/livekit-server

.PHONY: build test test-all test-race lint generate check-generated check-deploy livekit-server livekit-example dist clean

build:
	$(GO) build -ldflags '$(LDFLAGS)' -o bin/ ./cmd/...
	$(GO) -C livekit build -ldflags '$(LDFLAGS)' -o ../bin/ ./cmd/...

# RAPID_SEED=0 draws a new seed for the property tests.
test:
	RAPID_SEED=$${RAPID_SEED:-1} $(GO) test -short ./...
	RAPID_SEED=$${RAPID_SEED:-1} $(GO) -C livekit test -short ./...

# On two cores, the simulation needs more than the default timeout of 10 minutes.
test-all:
	RAPID_SEED=$${RAPID_SEED:-1} $(GO) test -timeout 40m ./...
	RAPID_SEED=$${RAPID_SEED:-1} $(GO) -C livekit test ./...

# With several processors, the race detector crashes in the timers of testing/synctest.
# RACE_PACKAGES=./... adds the simulation, which takes longer than all other packages, and internal/room, which starts no goroutine.
RACE_PACKAGES ?= $$(go list ./... | grep -vE '/internal/(bench/simulation|room)$$')
# Instrumenting Ed25519's arithmetic would add a third to the time.
RACE_FLAGS    := -race -gcflags=crypto/internal/fips140/edwards25519/...=-race=false -trimpath -short -cpu 1 -timeout 30m -exec 'env CGO_ENABLED=0 GOFLAGS=-trimpath $(CURDIR)/test/run-in-shards'
# A race shows in any case that runs both accesses, so a property test gets 10 cases here, and 100 in the other targets.
RACE_GO       := CGO_ENABLED=1 RAPID_SEED=$${RAPID_SEED:-1} RAPID_CHECKS=$${RAPID_CHECKS:-10} go
test-race:
	$(RACE_GO) test $(RACE_FLAGS) $(RACE_PACKAGES)
	$(RACE_GO) -C livekit test $(RACE_FLAGS) ./...

lint: $(GOLANGCI_LINT)
	go vet -tags knownissues ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners
	cd livekit && $(GOLANGCI_LINT) run --allow-parallel-runners --disable depguard

generate: $(BUF) $(PROTOC_GEN_GO) $(PROTOC_GEN_CONNECT)
	PATH="$(dir $(PROTOC_GEN_GO)):$(dir $(PROTOC_GEN_CONNECT)):$$PATH" $(BUF) generate

check-generated: generate
	go mod tidy -diff
	go -C livekit mod tidy -diff
	@changes="$$(git status --porcelain -- proto)"; \
	test -z "$$changes" || { echo "proto/ differs from the commit after make generate:"; echo "$$changes"; exit 1; }

check-deploy:
	promtool check rules deploy/prometheus/alerts.yml
	promtool test rules deploy/prometheus/alerts_test.yml

# Prints the path of LiveKit's server, which tests and the example application start.
livekit-server: $(LIVEKIT_SERVER)
	@echo $<

livekit-example:
	cd web && { test -d node_modules/livekit-client || npm ci --ignore-scripts --no-audit --no-fund; } && \
		exec node --import tsx scripts/run-livekit-example.ts

dist:
	rm -rf dist
	for architecture in amd64 arm64; do \
		GOOS=linux GOARCH=$$architecture $(GO) build -ldflags '-s -w $(LDFLAGS)' \
			-o dist/rollcall-linux-$$architecture ./cmd/rollcall || exit 1; \
		GOOS=linux GOARCH=$$architecture $(GO) -C livekit build -ldflags '-s -w $(LDFLAGS)' \
			-o ../dist/rollcall-livekit-linux-$$architecture ./cmd/rollcall-livekit || exit 1; \
	done
	cp -R LICENSE deploy/rollcall.service deploy/nginx.conf deploy/haproxy.cfg deploy/prometheus/alerts.yml deploy/grafana/dashboard.json dist/
	cd dist && { sha256sum rollcall-* 2>/dev/null || shasum -a 256 rollcall-*; } > SHA256SUMS

clean:
	rm -rf bin dist .tools

$(BUF): PACKAGE := github.com/bufbuild/buf/cmd/buf
$(GOLANGCI_LINT): PACKAGE := github.com/golangci/golangci-lint/v2/cmd/golangci-lint
$(PROTOC_GEN_GO): PACKAGE := google.golang.org/protobuf/cmd/protoc-gen-go
$(PROTOC_GEN_CONNECT): PACKAGE := connectrpc.com/connect/cmd/protoc-gen-connect-go
$(TOOLS)/%:
	GOBIN=$(@D) CGO_ENABLED=0 go install $(PACKAGE)@$(notdir $(@D))

# "go install" refuses a module with replace directives. The rename hides a partial file from a concurrent build.
$(LIVEKIT_SERVER): MODULE = github.com/livekit/livekit-server@$(notdir $(@D))
$(LIVEKIT_SERVER):
	cd / && go mod download $(MODULE) && cd "$$(go list -m -f '{{.Dir}}' $(MODULE))" && \
		$(GO) build -ldflags '-s -w' -o $@.$$$$ ./cmd/server && mv $@.$$$$ $@
