<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.risk.codec" id="20"
                   version="0" byteOrder="littleEndian" description="The allowances of the firms' daily value limits">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="varBytes">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
  </types>

  <sbe:message name="AllowanceMessage" id="1" description="From a shard's leader to every replica of another shard">
    <data name="command" id="1" type="varBytes" description="An AllowanceCommand, which the recipient's leader proposes"/>
  </sbe:message>

  <sbe:message name="UsageQuery" id="2" description="From a control loop to the shards of its node">
    <field name="queryId" id="1" type="int64"/>
    <field name="day" id="2" type="int32"/>
    <field name="firstFirmId" id="3" type="int32"/>
    <field name="endFirmId" id="4" type="int32"/>
  </sbe:message>

  <sbe:message name="UsageAnswer" id="3" description="From every shard. One that does not lead has no rows">
    <field name="queryId" id="1" type="int64"/>
    <field name="isLeader" id="2" type="uint8"/>
    <field name="isReplacementDay" id="6" type="uint8" description="The site's predecessor may have had fills on that day"/>
    <group name="firms" id="3">
      <field name="used" id="4" type="int64"/>
      <field name="available" id="5" type="int64"/>
    </group>
  </sbe:message>
</sbe:messageSchema>
