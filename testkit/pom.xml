<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stillframe</groupId>
    <artifactId>stillframe-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>stillframe-testkit</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.stillframe</groupId>
      <artifactId>stillframe-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
