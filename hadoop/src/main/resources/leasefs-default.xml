<?xml version="1.0" encoding="UTF-8"?>
<!-- Loaded only if Hadoop has LeaseRecoverable. -->
<configuration>
  <property>
    <name>fs.leasefs.impl</name>
    <value>io.leasefs.hadoop.LeaseFsFileSystem</value>
  </property>
</configuration>
