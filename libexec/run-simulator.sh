# Sourced by bin/simulate and bin/plant-mistakes, with $home set.
source "$home/libexec/find-jdk.sh"
source "$home/libexec/build.sh"

# Replaces the shell with class $1 of the simulator module. Builds the checkout first if its sources have changed.
run_simulator_class() {
  local main_class=$1 user_options
  shift
  build_if_stale "$home" simulator
  local module_jars=("$home/simulator/target/leasefs-simulator"-*.jar)
  read -ra user_options <<<"${LEASEFS_JAVA_OPTIONS:-}"
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -XX:+UseParallelGC -XX:-OmitStackTraceInFastThrow -XX:+ExitOnOutOfMemoryError -ea:io.leasefs... \
    -Dleasefs.home="$home" "${user_options[@]}" \
    -cp "${module_jars[0]}:$home/simulator/target/lib/*" "io.leasefs.simulator.$main_class" "$@"
}
