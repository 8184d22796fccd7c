<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.placement.codec" id="9"
                   version="1" byteOrder="littleEndian" description="Placement of replicas and leaders">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <enum name="Action" encodingType="uint8">
      <validValue name="TRANSFER_LEADERSHIP">0</validValue>
      <validValue name="ADD_LEARNER">1</validValue>
      <validValue name="PROMOTE_LEARNER">2</validValue>
      <validValue name="REMOVE_MEMBER">3</validValue>
      <validValue name="ATTEST_DISK">4</validValue>
    </enum>
  </types>

  <sbe:message name="Step" id="1" description="From a control loop to one replica in its site">
    <field name="action" id="1" type="Action"/>
    <field name="nodeId" id="2" type="uint16"/>
  </sbe:message>
</sbe:messageSchema>
