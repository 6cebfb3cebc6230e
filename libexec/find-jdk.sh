# Sourced by the scripts in bin/. Exports JAVA_HOME for a JDK 25 or later, or exits with instructions.

is_supported_jdk() {
  local major_version
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
  [[ -x $1/bin/java && ${major_version:-0} -ge 25 ]]
}

find_jdk() {
  local path_java candidate
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -f $candidate/release ]] && is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "leasefs: JDK 25 not found. Install one (for example from https://adoptium.net) and set JAVA_HOME." >&2
  exit 1
}

find_jdk
