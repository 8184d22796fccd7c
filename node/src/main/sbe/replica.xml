<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.replica.codec" id="4"
                   version="3" byteOrder="littleEndian" description="Leader announcements and state transfer">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="Bytes">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
  </types>

  <sbe:message name="LeaderAnnouncement" id="1"
               description="From a serving leader to every gateway loop of its site">
    <field name="group" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="SnapshotRequest" id="2">
    <field name="minIndex" id="1" type="int64"/>
    <field name="fileOffset" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="SnapshotOffer" id="3">
    <field name="minIndex" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="SnapshotData" id="4">
    <field name="snapshotId" id="1" type="int64"/>
    <field name="totalBytes" id="2" type="int64"/>
    <field name="fileOffset" id="3" type="int64"/>
    <field name="referenceVersion" id="5" type="int64"/>
    <field name="restrictionSequenceA" id="6" type="int32"/>
    <field name="restrictionSequenceB" id="7" type="int32"/>
    <field name="restrictionSequenceC" id="8" type="int32"/>
    <data name="bytes" id="4" type="Bytes"/>
  </sbe:message>

  <sbe:message name="HistoryRequest" id="5">
    <field name="origin" id="1" type="uint8"/>
    <field name="fromIndex" id="2" type="int64"/>
    <field name="toIndex" id="3" type="int64"/>
    <field name="windowPageCount" id="4" type="uint8"/>
  </sbe:message>

  <sbe:message name="HistoryData" id="6">
    <field name="origin" id="1" type="uint8"/>
    <field name="firstIndex" id="2" type="int64"/>
    <group name="events" id="3">
      <field name="runningHash" id="4" type="int64"/>
      <field name="timestamp" id="5" type="int64"/>
      <field name="firstAccount" id="6" type="int32"/>
      <field name="secondAccount" id="7" type="int32"/>
      <field name="instrument" id="8" type="int32"/>
      <data name="bytes" id="9" type="Bytes"/>
    </group>
  </sbe:message>

  <sbe:message name="HistoryExpired" id="7">
    <field name="origin" id="1" type="uint8"/>
    <field name="startIndex" id="2" type="int64"/>
    <field name="runningHash" id="3" type="int64"/>
  </sbe:message>

  <sbe:message name="HistoryMissing" id="8" sinceVersion="2">
    <field name="origin" id="1" type="uint8"/>
    <field name="firstStoredIndex" id="2" type="int64"/>
    <field name="runningHash" id="3" type="int64"/>
  </sbe:message>

  <sbe:message name="ArchiveRequest" id="9" sinceVersion="2">
    <field name="origin" id="1" type="uint8"/>
    <field name="fromIndex" id="2" type="int64"/>
    <field name="toIndex" id="3" type="int64"/>
  </sbe:message>

  <sbe:message name="ArchiveMissing" id="10" sinceVersion="2">
    <field name="origin" id="1" type="uint8"/>
  </sbe:message>

  <sbe:message name="HistoryUnavailable" id="11" sinceVersion="2">
    <field name="origin" id="1" type="uint8"/>
    <field name="fromIndex" id="2" type="int64"/>
    <field name="gapEndIndex" id="3" type="int64"/>
    <field name="runningHash" id="4" type="int64"/>
  </sbe:message>

  <sbe:message name="CoverageRequest" id="12" sinceVersion="3" description="Only within a site"/>

  <sbe:message name="CoverageAnswer" id="13" sinceVersion="3" description="Only within a site">
    <field name="includesEverySite" id="1" type="uint8"/>
    <group name="ranges" id="2">
      <field name="origin" id="3" type="uint8"/>
      <field name="fromIndex" id="4" type="int64"/>
      <field name="toIndex" id="5" type="int64"/>
    </group>
    <group name="archivedRanges" id="8">
      <field name="origin" id="9" type="uint8"/>
      <field name="toIndex" id="10" type="int64"/>
    </group>
    <group name="sources" id="6">
      <field name="nodeId" id="7" type="int32"/>
    </group>
  </sbe:message>
</sbe:messageSchema>
