<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutline</groupId>
    <artifactId>cutline</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>cutline-joinindex</artifactId>
  <description>Join indices and projections: cached copies of columns, laid out by a key.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutline</groupId>
      <artifactId>cutline-shard</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutline</groupId>
      <artifactId>cutline-shard</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.cutline</groupId>
      <artifactId>cutline-simulation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
