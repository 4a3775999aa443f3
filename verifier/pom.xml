<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stillframe</groupId>
    <artifactId>stillframe-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>stillframe-verifier</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.stillframe</groupId>
      <artifactId>stillframe-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.stillframe</groupId>
      <artifactId>stillframe-simulator</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.stillframe</groupId>
      <artifactId>stillframe-core</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
