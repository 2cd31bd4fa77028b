<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutline</groupId>
    <artifactId>cutline</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>cutline-snapshot</artifactId>
  <description>Snapshots: the files of indices as of one cut, in a shared folder or in S3.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutline</groupId>
      <artifactId>cutline-cut</artifactId>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>apache5-client</artifactId>
    </dependency>
  </dependencies>
</project>
