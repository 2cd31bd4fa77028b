<?xml version="1.0" encoding="UTF-8"?>
<!-- The jars of Flink and its OpenSearch sink, for FeedsTest. They are apart from the build, since they bring clients of their own. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.cutline</groupId>
  <artifactId>flink-sink-for-tests</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <dependencies>
    <dependency>
      <groupId>org.apache.flink</groupId>
      <artifactId>flink-connector-opensearch2</artifactId>
      <version>2.0.0-1.19</version>
    </dependency>
    <dependency>
      <groupId>org.apache.flink</groupId>
      <artifactId>flink-clients</artifactId>
      <version>1.19.3</version>
    </dependency>
    <dependency>
      <groupId>org.apache.flink</groupId>
      <artifactId>flink-connector-base</artifactId>
      <version>1.19.3</version>
    </dependency>
  </dependencies>
</project>
