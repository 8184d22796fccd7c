<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.replica.codec" id="4"
                   version="1" byteOrder="littleEndian" description="Leader announcements and state transfer">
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
  </types>

  <sbe:message name="LeaderAnnouncement" id="1"
               description="From a serving leader to every gateway loop and control loop of its site">
    <field name="group" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
