# shellcheck shell=bash
# Sourced by the launchers. Exports JAVA_HOME for a JDK that is new enough, or explains how to get one and exits.

readonly REQUIRED_JAVA_VERSION=25

is_supported_java_home() {
  local major_version
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${major_version:-0} >= REQUIRED_JAVA_VERSION))
}

export_java_home() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* "${HOME:-}"/.jdks/* \
    "${HOME:-}"/.jdks/*/lib/jvm "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_supported_java_home "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<MESSAGE
mulberry: JDK $REQUIRED_JAVA_VERSION or later is required, and none was found. Install one in any of these ways:
  micromamba create -y -p ~/.jdks/$REQUIRED_JAVA_VERSION -c conda-forge openjdk=$REQUIRED_JAVA_VERSION
  sdk install java $REQUIRED_JAVA_VERSION-tem
  unpack Temurin $REQUIRED_JAVA_VERSION from https://adoptium.net and set JAVA_HOME to its directory
MESSAGE
  exit 1
}

export_java_home
