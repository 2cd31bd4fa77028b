<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutline</groupId>
    <artifactId>cutline</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>cutline-sql</artifactId>
  <description>From SQL text to a plan, and the state of a connection.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutline</groupId>
      <artifactId>cutline-exec</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutline</groupId>
      <artifactId>cutline-simulation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
