<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.time.codec" id="7"
                   version="2" byteOrder="littleEndian" description="Clock probes between control loops">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="SiteNodeCounts" primitiveType="int16" length="3"/>
  </types>

  <sbe:message name="Probe" id="1">
    <field name="processNonce" id="1" type="int64" description="Identifies the process whose clock gave sentNanos"/>
    <field name="sentNanos" id="2" type="int64" description="The sender's monotonic time"/>
    <field name="earliestReferenceNanos" id="3" type="int64" sinceVersion="2"
           description="A lower bound on reference time, or 0 if the sender has none"/>
  </sbe:message>

  <sbe:message name="ProbeReply" id="2">
    <field name="processNonce" id="1" type="int64" description="Copied from the probe"/>
    <field name="sentNanos" id="2" type="int64" description="Copied from the probe"/>
    <field name="wallNanos" id="3" type="int64"/>
    <field name="referenceNanos" id="4" type="int64" description="0 if the node has no reference time"/>
    <field name="uncertaintyNanos" id="5" type="int64"/>
  </sbe:message>

  <sbe:message name="ReachedSites" id="3" sinceVersion="2" description="From a node that is fit to lead to the others of its site">
    <field name="nodeCounts" id="1" type="SiteNodeCounts" description="For each other site, the nodes that answer the sender's probes"/>
  </sbe:message>
</sbe:messageSchema>
