# docker build --build-arg VERSION=$(git describe --tags --always) -t rollcall .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETOS TARGETARCH VERSION=unknown
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH \
    go build -trimpath -ldflags "-s -w -X main.version=$VERSION" -o /output/rollcall ./cmd/rollcall \
    && mkdir /output/state

# The base image has no shell, only the root certificates that OIDC discovery needs.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /output/rollcall /usr/local/bin/rollcall
COPY --from=build --chown=65532:65532 /output/state /var/lib/rollcall
WORKDIR /var/lib/rollcall
VOLUME /var/lib/rollcall
EXPOSE 8443 8448
HEALTHCHECK --interval=10s --timeout=5s CMD ["/usr/local/bin/rollcall", "status", "--json"]
ENTRYPOINT ["/usr/local/bin/rollcall"]
CMD ["serve"]
