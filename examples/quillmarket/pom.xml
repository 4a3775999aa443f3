<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stillframe</groupId>
    <artifactId>stillframe-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>stillframe-quillmarket</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.stillframe</groupId>
      <artifactId>stillframe-api</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
