# Sourced before tests, which run the client and the Hadoop adapter on a JDK 17 if there is one. Exports JAVA17_HOME.
for compiler in /usr/lib/jvm/*/bin/javac; do
  if grep -qs '^JAVA_VERSION="17' "${compiler%/bin/javac}/release"; then
    export JAVA17_HOME=${JAVA17_HOME:-${compiler%/bin/javac}}
  fi
done
