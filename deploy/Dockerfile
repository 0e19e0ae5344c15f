# From the repository's root: docker build --file deploy/Dockerfile --tag vatline .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock LICENSE README.md ./
COPY crates crates
COPY examples examples
COPY packages packages
COPY scripts/build-release.sh scripts/
RUN rustup component add llvm-tools && binary=$(scripts/build-release.sh) && cp "$binary" /usr/local/bin/vatline

FROM debian:bookworm-slim
# S3 needs the authorities' certificates.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/local/bin/vatline /usr/local/bin/
COPY deploy/entrypoint.sh /usr/local/bin/
RUN install -d -o 10001 -g 10001 /var/lib/vatline /var/lib/vatline/config
USER 10001:10001
ENV VATLINE_CONFIG=/var/lib/vatline/config
VOLUME /var/lib/vatline
EXPOSE 7400/tcp 7400/udp 7401/tcp
ENTRYPOINT ["entrypoint.sh"]
