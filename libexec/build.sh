# Sourced by bin/leasefs. Builds a checkout whose sources are newer than its jars.

# Succeeds if the jar of module $2 exists and no source under $1 has changed since its last build began.
is_build_current() {
  local home=$1 module=$2
  local stamp=$home/target/$module.stamp jars=("$home/$module/target/leasefs-$module"-*.jar)
  [[ -f $stamp && -f ${jars[0]} &&
    -z $(find "$home/pom.xml" "$home"/*/pom.xml "$home"/*/src/main -newer "$stamp" -print -quit) ]]
}

# Builds module $2 and the Hadoop adapter, without tests or static checks. All output goes to stderr.
build_module() {
  local home=$1 module=$2 test_option=-Dmaven.test.skip
  # These two modules depend on test jars.
  [[ $module != simulator && $module != verification ]] || test_option=-DskipTests
  # bin/maven holds this lock. Replacing classes under its tests would break them.
  if ! flock --nonblock "$home/target/maven.lock" true; then
    echo "leasefs: waiting for the running Maven build to finish" >&2
    flock "$home/target/maven.lock" true
  fi
  echo "leasefs: building $home" >&2
  touch "$home/target/pending.stamp"
  # Unlinking, unlike overwriting, leaves the jars of running nodes intact.
  rm -rf "$home/$module/target/lib" "$home/$module/target/leasefs-$module"-*.jar
  # Every module but the simulator builds cli too, and starts its nodes from cli's jars.
  [[ $module == simulator ]] || rm -rf "$home/cli/target/lib" "$home/cli/target/leasefs-cli"-*.jar
  if ! "$home/bin/maven" --quiet --threads 3 -Dquick "$test_option" --projects "$module,hadoop" --also-make package \
    </dev/null >&2; then
    echo "leasefs: the build failed" >&2
    exit 1
  fi
  mv "$home/target/pending.stamp" "$home/target/$module.stamp"
}

# Concurrent invocations wait for one build. Surefire sets LEASEFS_SKIP_BUILD.
build_if_stale() {
  local home=$1 module=$2
  if [[ -n ${LEASEFS_SKIP_BUILD:-} || ! -f $home/pom.xml ]] || is_build_current "$home" "$module"; then
    return
  fi
  mkdir -p "$home/target"
  {
    flock 9
    is_build_current "$home" "$module" || build_module "$home" "$module"
  } 9>"$home/target/launcher.lock"
}
