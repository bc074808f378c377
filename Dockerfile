# docker build --build-arg VERSION=v0.1.0 --tag lengthwise:v0.1.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION=devel
RUN --mount=type=cache,target=/root/.cache/go-build \
    scripts/build-release --version "$VERSION" --output /dist "linux/$TARGETARCH" \
    && mkdir -p /release /empty \
    && tar --extract --file /dist/*.tar.gz --strip-components 1 --directory /release

FROM scratch
LABEL org.opencontainers.image.title=Lengthwise org.opencontainers.image.licenses=Apache-2.0
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /release/LICENSE /release/THIRD_PARTY_NOTICES /usr/share/doc/lengthwise/
COPY --from=build /release/lengthwise /usr/local/bin/
COPY --from=build --chown=65532:65532 /empty /var/lib/lengthwise
COPY --from=build --chown=65532:65532 /empty /tmp
USER 65532:65532
VOLUME /var/lib/lengthwise
# Clients, peers and the admin API.
EXPOSE 8081 7081 9081
ENTRYPOINT ["/usr/local/bin/lengthwise"]
